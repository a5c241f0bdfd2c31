//! The library as a C programmer meets it: installed, found by pkg-config, compiled against and run.

use std::process::Command;
use std::{env, fs};

use tempfile::TempDir;

const HERE: &str = env!("CARGO_MANIFEST_DIR");
/// Long, so that no message misses it on however busy a machine.
const DEADLINE_MS: u32 = 1500;

/// Runs a script where the library is installed, beside the files of a stream's two ends.
fn run(script: &str) -> String {
    let directory = TempDir::new().unwrap();
    let address = hawser_testkit::reserve_address();
    let [sender, receiver] = [(); 2].map(|()| hawser::generate_key().unwrap());
    for (file, name, role, direction, key, peer, route) in [
        ("sender.toml", "console", "initiator", "send", &sender, &receiver, "connect"),
        ("receiver.toml", "crane", "responder", "receive", &receiver, &sender, "listen"),
    ] {
        let (key, peer) = (key.reveal(), peer.public());
        let text = format!(
            r#"[[peer]]
            name = "{name}"
            role = "{role}"
            id = 1
            key = "{key}"
            public_key = "{peer}"
            {direction} = [{{ name = "video", deadline = "{DEADLINE_MS}ms" }}]
            path = [{{ name = "direct", rate = "50Mbit/s", {route} = "{address}" }}]"#
        );
        fs::write(directory.path().join(file), text).unwrap();
    }

    let library = env::current_exe().unwrap().with_file_name("libhawser_c.so");
    let output = Command::new("sh")
        .args(["-ec", &format!("\"$HERE/install\" \"$PWD\" \"$LIBRARY\"\n{script}")])
        .envs([("HERE", HERE), ("STRICT", "-Wall -Wextra -Wpedantic -Werror")])
        .env("LIBRARY", library)
        .env("PKG_CONFIG_PATH", directory.path().join("lib/pkgconfig"))
        .env("LD_LIBRARY_PATH", directory.path().join("lib"))
        .current_dir(&directory)
        .output()
        .unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn the_examples_carry_a_stream() {
    let printed = run(r#"
        pkg-config --modversion hawser
        for program in console crane; do
            cc -std=c99 $STRICT "$HERE/examples/$program.c" -o $program $(pkg-config --cflags --libs hawser)
        done
        timeout 60 ./console &
        printf 'hoist\n\nstop\n' | ./crane
        wait $!"#);
    assert_eq!(printed, concat!(env!("CARGO_PKG_VERSION"), "\n0: hoist\n1: \n2: stop\n"));
}

#[test]
fn the_two_way_example_runs_with_no_file() {
    let address = hawser_testkit::reserve_address();
    let printed = run(&format!(
        r#"sed 's/127.0.0.1:7317/{address}/' "$HERE/examples/two_way.c" >two_way.c
        cc -std=c99 $STRICT two_way.c $(pkg-config --cflags --libs hawser)
        timeout 60 ./a.out"#
    ));
    // It has the default deadline, which a busy machine may miss.
    assert!(printed.lines().count() == 3 && printed.contains("done: "), "{printed}");
}

#[test]
fn misuse_lateness_and_closing_are_all_reported() {
    run(&format!(
        r#"c++ -std=c++11 -pthread $STRICT -DDEADLINE_MS={DEADLINE_MS} "$HERE/tests/edges.cpp" \
            $(pkg-config --cflags --libs hawser)
        timeout 60 ./a.out"#
    ));
}

#[test]
fn an_expiry_that_is_kept_through_a_suspension_has_passed() {
    run(r#"sed -i 's/deadline = "[0-9]*ms"/deadline = "10s"/' sender.toml receiver.toml
        cc $STRICT "$HERE/tests/suspended.c" $(pkg-config --cflags --libs hawser)
        timeout 60 ./a.out"#);
}

#[test]
fn a_standby_with_no_file_takes_a_crane() {
    let address = hawser_testkit::reserve_address();
    let state = TempDir::new_in(hawser_testkit::in_memory()).unwrap();
    let state = state.path().display();
    run(&format!(
        r#"cc -std=c99 $STRICT "$HERE/tests/consoles.c" $(pkg-config --cflags --libs hawser)
        RUNTIME_DIRECTORY={state} timeout 60 ./a.out {address} {state}"#
    ));
}

#[test]
fn a_program_with_no_file_adds_and_removes_peers_and_streams() {
    let address = hawser_testkit::reserve_address();
    run(&format!(
        r#"cc -std=c99 $STRICT -DDEADLINE_MS={DEADLINE_MS} "$HERE/tests/no_file.c" \
            $(pkg-config --cflags --libs hawser)
        timeout 60 ./a.out {address}"#
    ));
}

#[test]
fn the_header_is_current() {
    let config = cbindgen::Config::from_file(format!("{HERE}/cbindgen.toml")).unwrap();
    let source =
        cbindgen::Builder::new().with_config(config).with_src(format!("{HERE}/src/lib.rs"));
    let (header, mut generated) = (format!("{HERE}/include/hawser.h"), Vec::new());
    source.generate().unwrap().write(&mut generated);
    if env::var_os("UPDATE_HEADER").is_some() {
        fs::write(&header, &generated).unwrap();
    }
    assert!(fs::read(header).unwrap() == generated, "run this with UPDATE_HEADER=1");
}
