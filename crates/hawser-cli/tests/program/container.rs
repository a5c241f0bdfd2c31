//! The container image and the Kubernetes manifests of a relay pool.
//!
//! No container engine or cluster runs here. The manifests are checked against Kubernetes' schemas. The
//! image is unpacked, and its command runs with only its files, with the pod's volumes and probes.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::MetadataExt;

use hawser::config::text::Text;
use hawser_daemon::log::Event;
use hawser_proto::PoolSecret;
use hawser_testkit::eventually;
use rustix::process::Signal;
use serde_json::Value;

use hawser_testkit::python_tools;

use crate::fixture::{Service, output};
use crate::namespace::{rerun_in_namespaces, shell};
use crate::package::packaging_shell;
use crate::test_network::TestNetwork;

const BUILD: &str = r#"
    image=$(scripts/image)
    mkdir layout && tar -xf "$image" -C layout
    umoci unpack --rootless --image "layout:$(umoci list --layout layout)" bundle
    cp -r scripts/../packaging/kubernetes pool && cp pool.secret pool/
    kubectl kustomize pool >pool.yaml
    kubernetes-validate --strict pool.yaml >&2
    sed s/hostNetwork/hostNetwerk/ pool.yaml >misspelt.yaml
    if kubernetes-validate --strict misspelt.yaml >/dev/null; then exit 1; fi
    python3 -c 'import json, sys, yaml; json.dump(list(yaml.safe_load_all(sys.stdin)), sys.stdout)' <pool.yaml"#;

/// The status code with which the relay answers one of the container's probes.
fn probe(container: &Value, kind: &str) -> u16 {
    let get = &container[kind]["httpGet"];
    let port = list(&container["ports"]).find(|port| port["name"] == get["port"]).unwrap();
    let mut socket = TcpStream::connect(format!("127.0.0.1:{}", port["containerPort"])).unwrap();
    write!(socket, "GET {} HTTP/1.1\r\nHost: node\r\n\r\n", text(&get["path"])).unwrap();
    let mut answer = String::new();
    socket.read_to_string(&mut answer).unwrap();
    answer.split(' ').nth(1).unwrap().parse().unwrap()
}

fn list(value: &Value) -> impl Iterator<Item = &Value> {
    value.as_array().unwrap().iter()
}

fn text(value: &Value) -> &str {
    value.as_str().unwrap()
}

#[test]
fn the_images_relay_carries_a_stream_with_the_pods_files_and_drains_when_it_is_stopped() {
    let Some(()) = rerun_in_namespaces() else { return };
    let mut network = TestNetwork::new();
    let fixture = &network.fixture;
    fixture.write("pool.secret", &PoolSecret::from_bytes([0; 32]).to_text());
    let script = format!("PATH={}:$PATH\n{BUILD}", python_tools().display());
    let objects: Value = output(&mut packaging_shell(fixture, &script)).parse().unwrap();
    let named = |name: &Value| list(&objects).find(|it| it["metadata"]["name"] == *name).unwrap();
    let pod = &named(&"hawser-relay".into())["spec"]["template"]["spec"];
    let container = &pod["containers"][0];

    for mount in list(&container["volumeMounts"]) {
        let volume = list(&pod["volumes"]).find(|it| it["name"] == mount["name"]).unwrap();
        let (object, decode) = match volume.get("secret") {
            Some(secret) => (named(&secret["secretName"]), "base64 -d"),
            None => (named(&volume["configMap"]["name"]), "cat"),
        };
        let directory = fixture.path(&format!("bundle/rootfs{}", text(&mount["mountPath"])));
        std::fs::create_dir_all(&directory).unwrap();
        for (name, data) in object["data"].as_object().unwrap() {
            let mut write = shell(&format!("printf %s \"$DATA\" | {decode} >{name}"));
            output(write.env("DATA", text(data)).current_dir(&directory));
        }
    }
    let process = &fixture.read("bundle/config.json").parse::<Value>().unwrap()["process"];
    assert!(pod["hostNetwork"] == true && process["user"]["uid"].as_u64() > Some(0));
    assert!(list(&process["env"]).any(|it| it == "STATE_DIRECTORY=/var/lib/hawser"));
    let state = fixture.path("bundle/rootfs/var/lib/hawser").metadata().unwrap();
    assert_eq!(state.mode() & 0o777, 0o777, "a crane in the container can save a release");
    let mut command = shell("exec chroot bundle/rootfs \"$@\"");
    command.arg("-").args(list(&process["args"]).map(text)).current_dir(fixture.path(""));
    let mut relay = Service::start(&mut command);
    let probes = || ["livenessProbe", "readinessProbe"].map(|kind| probe(container, kind));
    assert_eq!(probes(), [200, 200]);

    network.pool.insert("a", format!("127.0.0.1:{}", container["ports"][0]["containerPort"]));
    network.add_connection(1);
    let ends = network.start_ends();
    network.all_flow();

    // Its connection has nowhere to go yet, so it is still there while the relay is not ready.
    relay.signal(Signal::TERM);
    eventually("it is not ready", || probes() == [200, 503]);
    network.all_flow();
    let _spare = network.add_relay("b");
    network.deploy(&ends, crate::test_network::changes(0, 0, 1));
    let drained = relay.wait_for(|event| matches!(event, Event::Drained { .. }));
    assert_eq!(drained, Event::Drained { connections: 0 });
    relay.stop(Signal::CONT);
    network.all_flow();
}
