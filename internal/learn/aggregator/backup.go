package aggregator

import (
	"crypto/rand"
	"math"
	"slices"

	"github.com/acfl/acfl/internal/learn/privacy"
)

// CountBackup records that a backup may hold the unreleased sums of a private group.
func (s *State) CountBackup() {
	s.OpenBackups = s.OpenBackups.addBackup()
	if s.ClosedWindow != nil {
		s.ClosedWindow.Backups = s.ClosedWindow.Backups.addBackup()
	}
}

func (b *Backups) addBackup() *Backups {
	return &Backups{Count: b.GetCount() + 1, Noises: b.GetNoises()}
}

// AddBackupNoise fixes the noise with which every restore releases the unreleased sums. Call it once, on the backup's copy of
// the state that CountBackup was last called on. A group that a split or a rollback has reset since then has no sum.
func (s *State) AddBackupNoise() {
	for _, backups := range []*Backups{s.GetOpenBackups(), s.GetClosedWindow().GetBackups()} {
		if backups != nil {
			noise := &BackupNoise{Number: backups.Count, Key: make([]byte, 32)}
			rand.Read(noise.Key)
			backups.Noises = append(backups.Noises, noise)
		}
	}
}

// HasBackupNoise reports whether a restored task may release the unreleased sums.
func (s *State) HasBackupNoise() bool { return len(s.GetOpenBackups().GetNoises()) > 0 }

// mergeBackups describes the total of two sums. The next backup's number is new to the updates of both.
func mergeBackups(left, right *Backups) *Backups {
	if left == nil && right == nil {
		return nil
	}
	return &Backups{Count: max(left.GetCount(), right.GetCount()), Noises: slices.Concat(left.GetNoises(), right.GetNoises())}
}

// addNoise adds the noise of a release to sums, which b describes, and returns its deviation.
func (b *Backups) addNoise(mechanism *privacy.Mechanism, sums []int64) (deviation float64) {
	mechanisms := []*privacy.Mechanism{mechanism}
	if b != nil {
		mechanisms[0] = mechanism.DeriveForOriginal()
	}
	for _, noise := range b.GetNoises() {
		mechanisms = append(mechanisms, mechanism.DeriveForBackup(noise.Number, [32]byte(noise.Key)))
	}
	for _, mechanism := range mechanisms {
		mechanism.AddNoise(sums)
		deviation = math.Hypot(deviation, float64(mechanism.NoiseDeviation))
	}
	return deviation
}
