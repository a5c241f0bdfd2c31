//! `--report`: the page says what the run found.

use crate::fixture::Fixture;

const DEMO: &str = include_str!("../../../hawser-lab/src/lab/demo.toml");

/// The page of a run, and the status of each promise on it.
fn page(fixture: &Fixture, arguments: &str) -> (String, String) {
    fixture.command(&format!("{arguments} --report page.html")).output().unwrap();
    let page = fixture.read("page.html");
    for word in ["NaN", "inf ", "<script", "src=", "href=", "url("] {
        assert!(!page.contains(word), "the page has `{word}`");
    }
    let badges = page.split(r#"<li><b class="badge "#).skip(1);
    let statuses = Vec::from_iter(badges.map(|badge| badge.split_once('"').unwrap().0)).join(" ");
    (page, statuses)
}

#[test]
fn a_promise_is_kept_broken_or_untested_as_the_run_had_it() {
    let fixture = Fixture::new();
    fixture.write("demo.toml", DEMO);
    let (text, statuses) = page(&fixture, "sim demo.toml");
    assert_eq!(statuses, "kept kept kept kept kept");
    for words in
        [">PASS<", ">fibre cut<", ">5G relay 0 killed<", ">deadline, 60 ms<", ">microwave<"]
    {
        assert!(text.contains(words), "{words}");
    }
    assert_eq!(
        page(&fixture, "sim demo.toml --seconds 1").1,
        "kept kept untested untested untested"
    );

    // Only the fibre is quick enough for this deadline.
    fixture.edit("demo.toml", "deadline_ms = 60", "deadline_ms = 20");
    fixture.edit("demo.toml", "Two cranes", "<script>Two & cranes");
    let (text, statuses) = page(&fixture, "sim demo.toml --seconds 11");
    assert_eq!(statuses, "kept kept broken kept kept");
    assert!(text.contains(">FAIL<") && text.contains("&lt;script>Two &amp; cranes"));
}

#[test]
fn a_lab_writes_one_too() {
    let fixture = Fixture::new();
    fixture.write("demo.toml", DEMO);
    let (text, statuses) = page(&fixture, "lab demo.toml --seconds 0.5 --pps 200");
    assert_eq!(statuses, "kept kept untested untested untested");
    assert!(text.contains("Real processes"));
}
