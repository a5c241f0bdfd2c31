//! Services in containers, and under limits.

use super::*;

/// A pair whose crane has been started by this command.
fn pair_under(wrapper: &[&str]) -> Pair {
    let mut pair = Pair::new(&[("video", "")]);
    pair.crane.stop(Signal::TERM);
    let mut command = Command::new(wrapper[0]);
    command.args(&wrapper[1..]).args([env!("CARGO_BIN_EXE_hawser"), "endpoint", "crane.toml"]);
    command.env("RUNTIME_DIRECTORY", pair.fixture.runtime_directory());
    pair.crane = Service::start(command.current_dir(pair.fixture.path("")));
    pair
}

fn attaches_under(wrapper: &[&str]) {
    if !rustix::process::geteuid().is_root() {
        return hawser_testkit::skip("only root can make these namespaces");
    }
    let pair = pair_under(wrapper);
    let ((_console, sender, _), (_crane, mut receiver)) =
        (pair.sender("video"), pair.receiver("video"));
    meet(&sender, &mut receiver);
    carries(&sender, &mut receiver, 0..10);
}

#[test]
fn a_program_attaches_to_a_service_that_cannot_see_its_process() {
    attaches_under(&["unshare", "--pid", "--kill-child", "--mount-proc"]);
}

#[test]
fn a_program_attaches_to_a_service_with_its_own_boot_id() {
    let script = "echo 8d1c0a52-1111-4222-8333-444455556666 >id
        mount --bind id /proc/sys/kernel/random/boot_id; exec \"$0\" \"$@\"";
    attaches_under(&["unshare", "--mount", "sh", "-ec", script]);
}

#[test]
fn a_ring_beyond_the_services_limit_on_files_is_refused_by_name() {
    let pair = pair_under(&["prlimit", "--core=0", "--fsize=10000000"]);
    let refusal = pair.attach(CRANE).peer("peer").unwrap().receiver("video").unwrap_err();
    assert!(refusal.to_string().contains("LimitFSIZE"), "{refusal}");
    pair.crane.reload().unwrap();
}
