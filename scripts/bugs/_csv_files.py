"""What the reproductions about CSV share."""
from pathlib import Path

from harness import Session, expect


def read(session: Session, file: Path, text: str, select: str, options: str = '') -> list | str:
    """Saves a CSV file, and gives the rows of a query of it, or its error."""
    file.write_text(text, encoding='utf-8')
    return session.outcome(f"SELECT {select} FROM read_csv('{file}'{options}) ORDER BY 1")


def expect_rows_or_refusal(what: str, got: list | str, wanted: list) -> None:
    refused = isinstance(got, str) and got.startswith('22') and 'line' in got
    expect(f'{what}, or the file is refused', refused or got == wanted, f'got {got}, wanted {wanted}')
