"""A benchmark of acfl and its rivals on neural language models and real text."""
