"""The client of crash_control_test.go."""

import os
import urllib.request


def run_crash_step(name: str) -> None:
    """Return once the step is complete."""
    urllib.request.urlopen(f"{os.environ['CRASH_CONTROL_URL']}/{name}", data=b"").close()
