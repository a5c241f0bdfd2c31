//! Names the shared library as it is installed.

fn main() {
    // The number goes up with any change that breaks a compiled program.
    println!("cargo::rustc-cdylib-link-arg=-Wl,-soname,libhawser.so.1");
    println!("cargo::rerun-if-changed=build.rs");
}
