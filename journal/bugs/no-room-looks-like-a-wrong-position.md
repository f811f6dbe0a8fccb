# A reader that found no room got the error of a wrong position

Status: fixed

Rank 3. Found by the testing of the connectors, by reading the code.

**How it showed.** On a nearly full disk, `follow` raised `InputError`. A program takes that for a refused position, and starts again without one.

**Cause and fix.** The node's `error` lacked `busy`. It now has it, so the client raises `ConnectionError`.

**Test.** `test_a_reader_that_finds_no_room_is_not_told_that_its_position_is_wrong`.
