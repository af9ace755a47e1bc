//go:build invariants || race

package ledger

func init() { checksInvariants = true }
