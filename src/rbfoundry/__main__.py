"""The entry point of `rbfoundry` and of `python -m rbfoundry`."""

import gc


def main() -> None:
    # Imports make almost no garbage, yet collecting during them is a fifth of a short command.
    gc.set_threshold(100_000, 50, 100)
    from rbfoundry.cli.main import main

    main()


if __name__ == "__main__":
    main()
