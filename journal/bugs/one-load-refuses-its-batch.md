# One change that is too large for the catalog gets the others in its build refused

**State:** partly fixed
**Test:** `ChangeOrderTest.shortEditOfLongRecordsSharesItsCatalogEntryWithNoOtherChange`; expected to fail: `ChangeOrderTest.retagOfManyLongRecordsFitsInACatalogEntry`

## Who found it

An independent model-run tester of loads.

## How it showed

A track was added to 2,200 samples with long attributes, beside a load of one small sample. Both got 413.

## Cause

Changes were put together by the size of their requests, but an edit's catalog entry has each sample's whole record.

## Fix

They are put together by the larger of the two, so the large one goes alone.

## Tries and wrong guesses

None.

## What is left

The large edit itself is still refused, past 32 MiB of records: about 2,000 samples at the limit of their descriptions, or 9,000 with 3,500 bytes each. An entry should name the record that it edits, and carry only what differs.
