"""The commands and queries for studies. Those that name a `run` are Fenced once that run is over."""

from rbfoundry import api
from rbfoundry.catalog.commands.coordinators import SubmitBatch
from rbfoundry.catalog.commands.kinds import Command, Query
from rbfoundry.catalog.records import Record, StudyGroup, StudyRecord


class SubmitStudy(Command[None], frozen=True):
    """Saves the study together with its empty batch, which nobody else can then take."""

    id: str
    engineer: str
    token: str
    label: str
    is_of_workbook: bool
    batch: str
    question: bytes


class BeginStudy(Command[StudyRecord | None], frozen=True):
    """Begins a new run. For a study that has ended, it cancels more of the open requests, and gives None."""

    id: str
    epoch: int
    build: str = ""


class AskForStudy(Command[None], frozen=True):
    id: str
    run: int
    submission: SubmitBatch


class SaveStudy(Command[None], frozen=True):
    id: str
    run: int
    groups: tuple[StudyGroup, ...] = ()
    progress: dict[str, int] | None = None
    notes: tuple[str, ...] | None = None


class EndStudy(Command[None], frozen=True):
    """It is done, unless there is an `error`."""

    id: str
    run: int
    error: str | None = None


class CancelStudy(Command[bool], frozen=True):
    """Ends the study and some of its requests. It is sent until it says that none is left."""

    id: str
    by: api.Engineer


class SavedStudy(Record, frozen=True):
    """It `is_doubted` if any proof has been put in doubt since the study was sent.

    It `is_withdrawn` if one of its `builds` is.
    """

    record: StudyRecord
    notes: tuple[str, ...]
    is_doubted: bool
    is_withdrawn: bool


class GetStudy(Query[SavedStudy], frozen=True):
    """Waits while it is running."""

    id: str


class GetStudyQuestion(Query[bytes], frozen=True):
    id: str


class GetStudyAsked(Query[list[bytes]], frozen=True):
    """A digest of each question in its batch."""

    id: str


class GetStudyGroups(Query[list[StudyGroup]], frozen=True):
    """Some of those from the index `first` on, or none if there are no more."""

    id: str
    first: int = 0


class ListStudies(Query[list[StudyRecord]], frozen=True):
    """The newest first, of those whose number is below `before`."""

    limit: int
    before: int | None = None


class ListOpenStudies(Query[list[str]], frozen=True):
    """Those that are running, or that have requests left to cancel. Waits while they are the `known` ones."""

    known: list[str]


StudyCommand = SubmitStudy | BeginStudy | AskForStudy | SaveStudy | EndStudy | CancelStudy
StudyQuery = GetStudy | GetStudyQuestion | GetStudyAsked | GetStudyGroups | ListStudies | ListOpenStudies
