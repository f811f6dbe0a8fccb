"""What the reader asks instead of guessing, and the mapping file that holds the answers.

A question is named by the text that it is about, and never by a row's number, so its answer serves the
next export too.
"""

import json
import re
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from textwrap import wrap

from rbfoundry.core.errors import InputError
from rbfoundry.core.network_file import parse_toml
from rbfoundry.fleet.sheets.grid import fold
from rbfoundry.system.durable import write_file

Key = tuple[str, ...]
"""A kind of question, and then the texts that it is about."""

MOST_QUESTIONS = 1000
_MOST_PARTS = 100
_STRING = r""""(?:[^"\\]|\\.)*+"|'[^']*+'"""
_LINE = re.compile(rf"((?:{_STRING}|[^=])*+=\s*)(?:{_STRING}|[^\s#])*+(\s*(?:#.*)?)")  # around the value
_OLD_PAIR = re.compile(r'The group "(.{1,120}?)" may be the same as "(.{1,120}?)"\. NAME: .*\nname\.')
_PREFACE = """\
# Answers about an inventory, for `rbfoundry fleet`. Write each between the quotation marks.
# If what a question shows changes a group, correct the inventory instead.
"""


@dataclass
class Question:
    """`choices` gives each answer's meaning. One in capitals, such as NUMBER, stands for any such text."""

    key: Key
    place: str
    text: str
    choices: Mapping[str, str]
    touches_all: bool = False
    groups: dict[str, str] = field(default_factory=dict)  # by a group's key, its first cell that is concerned

    @property
    def name(self) -> str:
        """Its key in the mapping file."""
        return key_name(self.key)

    @property
    def advice(self) -> str:
        answers: dict[str, list[str]] = {}
        for answer, meaning in self.choices.items():
            answers.setdefault(meaning, []).append(answer)
        return "; ".join(f"{', '.join(some)}: {meaning}" for meaning, some in answers.items())

    def accepts(self, answer: str) -> bool:
        return answer.lower() in self.choices or any(choice.isupper() for choice in self.choices)


class Interview:
    """Gives each question its answer if there is one, and keeps the others as open."""

    def __init__(self, answers: Mapping[Key, str]) -> None:
        self._answers = {_folded(key): answer.strip() for key, answer in answers.items() if answer.strip()}
        self.open: dict[Key, Question] = {}
        self.used: dict[Key, str] = {}
        self.remembered: dict[Key, str] = {}
        """What the file held when a question was first asked, for the mapping file to keep beside it."""
        self._renames = {
            fold(key[1]): (key, answer.strip())
            for key, answer in answers.items()
            for said in [fold(answer.strip())]
            if (key[0], len(key)) == ("name", 2) or (key[0] == "alike" and _folded(key[2:]) == (said,))
            if said not in ("", fold(key[1]))
        }

    def right_name(self, group: str) -> str:
        """A group's name once the answers have corrected it. Names that lead to each other are one."""
        passed: list[str] = []
        while fold(group) in self._renames and group not in passed:
            passed.append(group)
            key, group = self._renames[fold(group)]
            self.used[key] = group
            if key[0] == "name" and self._renames.get(fold(group), (key,))[0][0] == "name":
                return group  # Two such answers may exchange names.
        return min(passed[passed.index(group) :]) if group in passed else group

    def known(self, *key: str) -> str | None:
        return self._answers.get(_folded(key)) if self._answers else None

    def reopen(self, *key: str) -> None:
        """For an answer that turns out to settle nothing."""
        self._answers.pop(_folded(key), None)

    def ask(
        self, key: Key, place: str, text: str, choices: Mapping[str, str], groups: Iterable[str] | None = None
    ) -> str | None:
        """Without `groups` it touches all, since text that is not understood may speak of any."""
        question = self.open.get(_folded(key)) or Question(key, place, text, choices)
        if answer := self.known(*key):
            if not question.accepts(answer):
                raise InputError(
                    f'the mapping file has {question.name} = "{answer}"; expected {question.advice}'
                )
            self.used[question.key] = answer
            return answer.lower() if answer.lower() in choices else answer
        self.open[_folded(key)] = question
        question.touches_all |= groups is None
        for group in groups or ():
            question.groups.setdefault(group, place)
        if len(self.open) > MOST_QUESTIONS:
            raise InputError(
                f"the file raises over {MOST_QUESTIONS:,} questions, such as this one. {place}: {text}"
            )
        return None


def key_name(key: Key) -> str:
    return ".".join([key[0], *map(_string, key[1:])])


def mapping_path(inventory: Path) -> Path:
    return inventory.with_name(f"{inventory.stem}.mapping.toml")


def load_answers(path: Path) -> dict[Key, str]:
    answers = _parse(path, text := _read(path))
    first: dict[Key, Key] = {}  # TOML refuses a repeated key, but only in the same letter case.
    for key in (key for key, answer in answers.items() if answer.strip()):
        if fold(answers[other := first.setdefault(_folded(key), key)].strip()) != fold(answers[key].strip()):
            raise InputError(f"{path} answers one question twice, as {key_name(other)} and {key_name(key)}")
    # Release 0.6.0 kept "these two differ" under one name. Only the question above it gives the other.
    unwrapped = re.sub(r"(?<=\w-)\n# ", "", text).replace("\n# ", " ")
    given = {_folded(key) for key, answer in answers.items() if answer.strip()}
    for name, alike in _OLD_PAIR.findall(unwrapped):
        is_by_itself = fold(answers.get(("name", name), "").strip()) == fold(name)
        if is_by_itself and _folded(key := ("alike", name, alike)) not in given:
            answers[key] = name
    return answers


def save_questions(path: Path, questions: Iterable[Question], answers: Mapping[Key, str]) -> None:
    """Adds the questions that the file lacks, and fills in `answers`. All else in it stays as it is."""
    before = _read(path)
    text, expected = before or _PREFACE, _parse(path, before)
    written = {_folded(key): key for key in expected}
    for question in questions:
        key, answer = written.get(_folded(question.key), question.key), answers.get(question.key, "")
        start = f"\n{key_name(key)} = "
        if key not in expected:
            lines = [f"{question.place}: {question.text}", *question.advice.split("; ")]
            comment = "".join(f"\n# {part}" for line in lines for part in wrap(_string(line)[1:-1], 108))
            text += comment.replace('\\"', '"') + start + _string(answer) + "\n"
        elif answer:
            text = "\n".join(_answered(line, key, answer, path) for line in text.split("\n"))
        expected[key] = answer or expected.get(key, "")
    if text != before or answers:
        if _parse(path, text) != expected:
            raise InputError(
                f'cannot add to {path}: expected lines such as column."Owner" = "ignore", and no tables'
            )
        try:
            write_file(path.resolve(), text.encode())
        except OSError as error:
            raise InputError(
                f"cannot write {path}: {error.strerror}; choose a file with --mapping"
            ) from error


def _answered(line: str, key: Key, answer: str, path: Path) -> str:
    """The line with its new answer, if it is the one for `key`, however that is spelled."""
    with suppress(InputError):
        if any(key[-len(own) :] == own for own in _parse(path, line)) and (parts := _LINE.fullmatch(line)):
            return f"{parts[1]}{_string(answer)}{parts[2]}"
    return line


def _read(path: Path) -> str:
    try:
        return path.read_text(encoding="utf-8-sig")
    except FileNotFoundError:
        return ""
    except OSError as error:
        raise InputError(f"cannot read {path}: {error.strerror}") from error
    except UnicodeDecodeError as error:
        raise InputError(f"{path} is not UTF-8 text; save it as UTF-8") from error


def _parse(path: Path, text: str) -> dict[Key, str]:
    def flat(key: Key, value: object) -> Iterator[tuple[Key, str]]:
        if len(key) > _MOST_PARTS:
            raise InputError(f"a key has over {_MOST_PARTS} parts")
        if isinstance(value, dict):
            yield from (pair for name, inner in value.items() for pair in flat((*key, name), inner))
        else:
            yield key, str(value)

    try:
        return dict(flat((), parse_toml(text)))
    except InputError as error:
        raise InputError(f"{path}: {error}") from None


def _folded(key: Key) -> Key:
    return tuple(map(fold, key))


def _string(text: str) -> str:
    return json.dumps(text, ensure_ascii=False).replace("\x7f", "\\u007f")
