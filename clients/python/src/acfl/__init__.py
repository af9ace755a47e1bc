"""Client library of acfl."""
