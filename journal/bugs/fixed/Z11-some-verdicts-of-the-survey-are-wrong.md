# Z11. Some verdicts of the survey are wrong

Status: fixed

Found by a review of the manual, the tests and the journal (a model).

**How it showed.** Two sites were foretold no miss, and had 0.18 and 0.12% in real runs of 25 s.

**Cause.** Misses come from fades that meet, and a minute holds few of those. The verdict took one replay's share for the site's.

**Fix.** Each trial has a likely range, and a range with the limit inside it gives CANNOT TELL. See [the decision](../../decisions/survey.md#a-verdict-that-can-say-cannot-tell).

**Cost.** A site near the limit needs a longer survey to fit. A short recording takes up to six times as long to judge.

**Limit.** The range is for the long run. A real run of 25 s can still fall outside it.

**Test.** `no_verdict_on_ten_sites_is_wrong_and_most_get_one`, in virtual time. It was not run on the old code. Its site 106442 misses 0.135% in one replay, which the old rule refuses, and 0.052% in the long run.
