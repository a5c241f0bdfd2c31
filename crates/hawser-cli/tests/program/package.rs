//! The Debian package, installed by the real `dpkg`.

use std::os::unix::fs::symlink;
use std::path::Path;
use std::process::Command;

use crate::fixture::{Fixture, output};
use crate::namespace::shell;

const CRATE: &str = env!("CARGO_MANIFEST_DIR");

/// A shell in which `scripts/package` packs the build that is being tested, and in which that build
/// and the stand-ins come first on the path.
pub fn packaging_shell(fixture: &Fixture, script: &str) -> Command {
    symlink(format!("{CRATE}/../../scripts"), fixture.path("scripts")).unwrap();
    let mut shell = shell(&format!("PATH=$STAND_INS:$HAWSER_BUILD:$PATH\n{script}"));
    shell.current_dir(fixture.path("")).env("STAND_INS", format!("{CRATE}/tests/stand-ins"));
    shell.env("HAWSER_BUILD", Path::new(env!("CARGO_BIN_EXE_hawser")).parent().unwrap());
    shell.env("DPKG_DEB_COMPRESSOR_TYPE", "none");
    shell
}

fn check(how: &str) {
    output(&mut packaging_shell(
        &Fixture::new(),
        &format!("{how} sh -eux {CRATE}/tests/package.sh"),
    ));
}

#[test]
fn the_package_works_in_a_private_root() {
    check("ROOT=$PWD/root");
}

/// The system's directories are overlaid, so that nothing is left in them even if the test is killed.
#[test]
fn the_package_works_in_the_system_itself() {
    let overlay = "unshare --mount sh -euc 'mount -t tmpfs none /run
        for top in etc usr var; do
            mkdir /run/$top /run/$top.work
            mount -t overlay -o lowerdir=/$top,upperdir=/run/$top,workdir=/run/$top.work none /$top
        done
        exec \"$@\"' -";
    if crate::namespace::is_permitted(shell(&format!("{overlay} true"))) {
        check(&format!("ROOT= {overlay}"));
    }
}
