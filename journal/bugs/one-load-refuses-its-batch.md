# One change that is too large for the catalog gets the others in its build refused

**State:** fixed
**Test:** `ChangeOrderTest.trackForManyLongRecordsFitsInACatalogEntryBesideALoad`, `ChangeOrderTest.retagOfManyLongRecordsFitsInACatalogEntry`

## Who found it

An independent model-run tester of loads.

## How it showed

A track was added to 2,200 samples with long attributes, beside a load of one small sample. Both got 413.

## Cause

Changes were put together by the size of their requests, but an edit's catalog entry had each sample's whole record.

## Fix

An entry names the record that it edits, and carries only what differs. So it is no larger than its request.

## Tries and wrong guesses

The first fix only sent the large edit on alone, to be refused alone. Its test asked that the two changes do not share an entry. Now they may, so the test asks that both are made, with twice the records, and that the entry fits.
