//! Readers in other languages, each a process that is attached to the crane's service.
//!
//! For each number on its input, one takes at most so many events and prints a line for each. It then prints `empty` if
//! none is left, and otherwise `done`. It stops at the end of its input.

use std::io::{BufRead, BufReader, Lines, Write};
use std::path::Path;
use std::process::{ChildStdout, Command, Stdio};
use std::{env, fs};

use hawser::Epoch;
use tempfile::TempDir;

use super::reader::Told;
use crate::fixture::{self, output};
use crate::namespace::shell;

const SOURCES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/program/accounts/programs");
const HEADERS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../hawser-c/include");

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Binding {
    C,
    Python,
    /// Before a sink that synchronises, the source reads ahead.
    GStreamer {
        sync: bool,
    },
}

/// A reader that is ready to be run.
pub struct Built {
    binding: Binding,
    directory: TempDir,
}

pub struct Program {
    process: fixture::Program,
    lines: Lines<BufReader<ChildStdout>>,
    is_to_be_killed: bool,
}

impl Built {
    pub fn new(binding: Binding) -> Self {
        let directory = TempDir::new().unwrap();
        let compile = |arguments: &str| {
            let mut compiler = shell(&format!("cc -Wall -Werror -o reader {arguments}"));
            compiler.envs([("SOURCES", SOURCES), ("HEADERS", HEADERS)]);
            output(compiler.current_dir(&directory));
        };
        match binding {
            Binding::C => {
                let library = env::current_exe().unwrap().with_file_name("libhawser_c.so");
                fs::copy(library, directory.path().join("libhawser.so.1")).unwrap();
                compile(r#"-I "$HEADERS" "$SOURCES/reader.c" libhawser.so.1"#);
            }
            Binding::Python => hawser_testkit::install_python_package(directory.path()),
            Binding::GStreamer { .. } => {
                compile(r#""$SOURCES/pipeline.c" $(pkg-config --cflags --libs gstreamer-1.0)"#)
            }
        }
        Self { binding, directory }
    }

    /// A pipeline is never killed. It reads by itself, so it could have taken a buffer and not yet printed that.
    pub fn start(&self, socket: &Path, may_be_killed: bool) -> Program {
        let directory = self.directory.path();
        let mut command = Command::new(directory.join("reader"));
        match self.binding {
            Binding::C => command.arg(socket).env("LD_LIBRARY_PATH", directory),
            Binding::Python => {
                command = Command::new(hawser_testkit::python_tools().join("python"));
                command.arg(format!("{SOURCES}/reader.py")).arg(socket);
                command.env("PYTHONPATH", directory.join("installed"))
            }
            Binding::GStreamer { sync } => {
                let plugin = env::current_exe().unwrap().with_file_name("libgsthawser.so");
                command.arg(socket).arg(plugin).arg(sync.to_string())
            }
        };
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        Program {
            lines: BufReader::new(child.stdout.take().unwrap()).lines(),
            process: fixture::Program(child),
            is_to_be_killed: may_be_killed && !matches!(self.binding, Binding::GStreamer { .. }),
        }
    }
}

impl Program {
    /// What it is told, and whether nothing is left.
    pub fn read(&mut self, most: usize) -> (Vec<Told>, bool) {
        writeln!(self.process.0.stdin.as_ref().unwrap(), "{most}").unwrap();
        let mut told = Vec::new();
        loop {
            match &*self.lines.next().expect("the reader has failed").unwrap() {
                last @ ("done" | "empty") => return (told, last == "empty"),
                line => told.push(parse(line)),
            }
        }
    }

    /// What it is told until it has ended.
    pub fn end(mut self) -> Vec<Told> {
        if self.is_to_be_killed {
            return Vec::new();
        }
        self.process.0.stdin = None;
        self.process.finish();
        self.lines.map(|it| parse(&it.unwrap())).collect()
    }
}

fn parse(line: &str) -> Told {
    let (kind, numbers) = line.split_once(' ').unwrap();
    match (kind, &Vec::from_iter(numbers.split(' ').map(|it| it.parse::<u64>().unwrap()))[..]) {
        ("epoch", &[epoch]) => Told::Epoch(Epoch(epoch)),
        ("message", &[epoch, seq, index]) => Told::Message(Epoch(epoch), seq, index as usize),
        ("lost", &[first, end, count]) => Told::Lost(first..end, count),
        ("late", &[epoch, first, end]) => Told::Late(Epoch(epoch), first..end),
        ("end", &[epoch, next, clean]) => Told::End(Epoch(epoch), next, clean == 1),
        _ => panic!("the reader has printed `{line}`"),
    }
}
