# The journal

What was tried, what it measured, and what we got wrong. [The manual](../README.md) describes only today's product.
Figures here are of the commit that an entry names. *The brief* is the customer's request, which is not in this repository.
The code, the reviews and the checks are the work of language models; a *separate* review or an *outside* check is one made
without having written the code.

| where | what |
| --- | --- |
| [status.md](status.md) | where the work stands |
| [decisions/](decisions) | one file for each design decision: the problem, each option with its numbers, and the choice |
| [runs/](runs) | measurements and fault checks, each with its commit |
| [reviews/](reviews) | attacks on the design and the code, [the list of promises](reviews/promises.md), and [those that had no test](reviews/unplayed-promises.md) |
| [bugs/open/](bugs/open) | each open bug: its cause, what was tried, and its expected failure |
| [bugs/limits/](bugs/limits) | what no fix can mend, with the proof |
| [bugs/fixed/](bugs/fixed) | each fixed bug, and the test that guards it |

Each file begins with its title, so `head -n1 journal/decisions/*.md` is an index.
