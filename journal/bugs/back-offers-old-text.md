# Going back to a form offers a file's old text under the same name

Status: fixed

Rank 1. Found by the testing of the console and saved plans.

**How it showed.** An offered `mine.rbp` fails. After "Edit and ask again" with the mended file, it is proven. The browser's Back button then shows the form as it was sent, with "Offer 1 file: mine.rbp". Sent again, it offers the first text, which fails.

**Cause.** `forgetOffers` in `console.js` drops `offered` from the draft and keeps the tick, so `restoreDraft` falls back on the earlier request's files.

**Fix.** A form that came with offered files keeps in its draft the files that it sent.

**Test.** `tests/web/test_console_answers.py::test_going_back_offers_the_text_that_was_sent`.
