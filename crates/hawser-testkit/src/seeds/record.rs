//! What an earlier build measured on many seeds: `tests/record/PROGRAM.tsv`, for each test program.
//!
//! A line has a test, one of its figures, and the values in rising order. `0*5` stands for five zeros.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::path::PathBuf;
use std::sync::{LazyLock, Mutex};
use std::{env, fs};

/// The values of each of a test's figures.
pub type Figures = BTreeMap<String, Vec<f64>>;
type Record = BTreeMap<String, Figures>;

/// The record of the running test program, by test.
pub static RECORD: LazyLock<Record> = LazyLock::new(read);

/// How many runs of a test were recorded.
pub fn runs(figures: &Figures) -> usize {
    figures.values().map(Vec::len).max().unwrap_or(0)
}

/// Tests run in their package's directory.
fn file() -> PathBuf {
    let program = env::current_exe().unwrap();
    let name = program.file_name().unwrap().to_str().unwrap().split('-').next().unwrap();
    PathBuf::from(format!("tests/record/{name}.tsv"))
}

fn read() -> Record {
    parse(&fs::read_to_string(file()).unwrap_or_default())
}

/// Replaces the lines of one `test`.
pub fn write(test: &str, figures: Figures) {
    static WRITING: Mutex<()> = Mutex::new(());
    let _only_writer = WRITING.lock().unwrap();
    let mut record = read();
    record.insert(test.to_owned(), figures);
    fs::create_dir_all(file().parent().unwrap()).unwrap();
    fs::write(file(), print(record)).unwrap();
}

fn parse(text: &str) -> Record {
    let mut record = Record::new();
    for line in text.lines() {
        let [test, figure, values] = Vec::from_iter(line.split('\t')).try_into().expect(line);
        let values = values.split(' ').flat_map(|word: &str| {
            let (value, times) = word.split_once('*').unwrap_or((word, "1"));
            vec![value.parse().expect(line); times.parse().expect(line)]
        });
        record.entry(test.to_owned()).or_default().insert(figure.to_owned(), values.collect());
    }
    record
}

fn print(record: Record) -> String {
    let mut text = String::new();
    for (test, figures) in record {
        for (figure, values) in figures {
            let mut values = Vec::from_iter(values.iter().map(|it| (it * 1e7).round() / 1e7));
            values.sort_by(f64::total_cmp);
            let words = values.chunk_by(|a, b| a == b).map(|equal| match equal.len() {
                1 => equal[0].to_string(),
                times => format!("{}*{times}", equal[0]),
            });
            writeln!(text, "{test}\t{figure}\t{}", Vec::from_iter(words).join(" ")).unwrap();
        }
    }
    text
}

#[test]
fn a_record_reads_as_it_was_written() {
    let text = "a\tmissed\t0*3 2\na\ton time\t0.9990001\nb\tmissed\t7*2\n";
    assert_eq!(parse(text)["a"]["missed"], [0.0, 0.0, 0.0, 2.0]);
    assert_eq!(print(parse(text)), text);
}
