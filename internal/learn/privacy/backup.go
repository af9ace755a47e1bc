package privacy

import "math"

// backupShare is the part of a sum's rho that its backups use, if it has any.
//
// The original task may release a sum after a backup, and any number of restored tasks may release it again. None of them knows of
// the others. So each backup fixes the noise of its restores, which makes them one release, and the shares of all releases add up to at most 1:
// the original has 1 - backupShare, and backup n has backupShare / (n * (n + 1)).
const backupShare = 0.2

// DeriveForOriginal returns the mechanism that releases a sum which backups also hold.
func (m *Mechanism) DeriveForOriginal() *Mechanism { return m.deriveForShare(1 - backupShare) }

// DeriveForBackup returns the mechanism of a sum's backup, whose number starts at 1. Its noise is a function of key, which no
// other sum may have. That function must never change, or two restores of one backup would be two releases.
func (m *Mechanism) DeriveForBackup(number uint64, key [32]byte) *Mechanism {
	derived := m.deriveForShare(backupShare / (float64(number) * float64(number+1)))
	derived.GenerateKey = func() [32]byte { return key }
	return derived
}

func (m *Mechanism) deriveForShare(rhoShare float64) *Mechanism {
	derived := *m
	derived.NoiseDeviation = uint64(math.Ceil(float64(m.NoiseDeviation) / math.Sqrt(rhoShare)))
	return &derived
}
