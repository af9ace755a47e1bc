package faulttest

import (
	"bytes"
	"fmt"
	"testing"

	"gonum.org/v1/gonum/mat"
	"gonum.org/v1/gonum/stat"

	"github.com/acfl/acfl/internal/testutil/require"
)

// auditRestores reads every release of one sum: by the original task, by four restores of its first backup, and by one of its second.
// As in auditNoise, parameter 0 has a known signal.
// The best linear estimate from all releases may be no more precise than one ordinary release.
func auditRestores(t *testing.T, cluster processCluster) error {
	const clientCount, deltaShare, parameterCount, tolerance = 32, 0.98, 50_000, 0.04
	p := cluster.createPrivateTask(t, parameterCount, negligibleNoise)
	p.uploadTwice(p.newClients("client", clientCount, p.credentials.IssueClientToken), func(int) (_, _ []float32) {
		return newUnitVector(privateSignatureSize, 0), newUnitVector(parameterCount, 0)
	})
	var backups [2]bytes.Buffer
	for index := range backups {
		require.NoError(t, p.admin.Backup(p.ctx, &backups[index]))
	}
	signal, backupIndexes := clientCount*deltaShare*computeWindowWeight(p.flushEpoch(0)), []int{-1, 0, 0, 0, 0, 1}
	noises := mat.NewDense(parameterCount-1, len(backupIndexes), nil)
	for column, backupIndex := range backupIndexes {
		if backupIndex >= 0 {
			p.replaceFromBackup(backups[backupIndex].Bytes())
		}
		p.closeWindow()
		model := p.readServedModel()
		if !(model[0] > 0) {
			return fmt.Errorf("release %d has the value %v, expected the updates' positive one", column, model[0])
		}
		for row, value := range model[1:] {
			noises.Set(row, column, float64(value/model[0])*signal)
		}
	}
	var covariance mat.SymDense
	var inverse mat.Dense
	stat.CovarianceMatrix(&covariance, noises, nil)
	require.NoError(t, inverse.Inverse(&covariance))
	precision := mat.Sum(&inverse)
	t.Logf("the releases have the precision %.3f; the first two have the variances %.2f and %.2f",
		precision, covariance.At(0, 0), covariance.At(1, 1))
	if !(precision < 1+tolerance) {
		return fmt.Errorf("the releases of one sum have %.3f times the precision that its budget allows", precision)
	}
	return nil
}
