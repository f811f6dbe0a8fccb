"""A column that says which controllers are retired, or not yet in service, is passed over."""

from reader_rig import judge, pick, with_column

CELLS = [
    ("Retired (Y/N)", "Y", "N"),
    ("Spare? (Y/N)", "Y", "N"),
    ("RETIRED_DATE", "2025-04-01", ""),
    ("IS_DELETED", "1", "0"),
    ("IsRetired", "TRUE", "FALSE"),
    ("Retirement date", "2025-04-01", ""),
    ("Removal date", "2025-04-01", ""),
    ("Date of decommissioning", "2025-04-01", ""),
    ("Year retired", "2024", ""),
    ("Commissioned", "2091-06-01", "2019-03-01"),
    ("Commissioned", "pending", "2019-03-01"),
    ("In service date", "2091-06-01", "2019-03-01"),
    ("Active flag", "N", "Y"),
    ("In Svc", "N", "Y"),
]
judge(
    (f"{one}: {odd}", with_column(one, pick(odd, rest), rest), {"n": pick(6, 7)}) for one, odd, rest in CELLS
)
