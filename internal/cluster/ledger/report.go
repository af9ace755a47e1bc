package ledger

import (
	"github.com/acfl/acfl/internal/cluster/consensus/kv"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
)

func buildReportPrefix(epoch uint64) []byte {
	return append([]byte{reportPrefix}, encodeUint64(epoch)...)
}

// buildReportKey lets an epoch hold the last losses and the last metrics of each client.
func buildReportKey(epoch uint64, report *ledgerpb.Report) []byte {
	key := append(buildReportPrefix(epoch), report.Client...)
	if len(report.Metrics) > 0 {
		return append(key, 'm')
	}
	return key
}

// addReport stores a client's losses or metrics in the open epoch.
func (l *Ledger) addReport(store kv.Store, report *ledgerpb.Report) error {
	client, err := l.view.ReadClient(store, report.Client)
	if err != nil {
		return err
	}
	if client.Blocked {
		return newRejection("the client is blocked")
	}
	if !client.HasReported && len(report.Metrics) == 0 {
		client.HasReported = true
		writeClient(store, l.view.getNamespace(), report.Client, client)
		l.clientWrites.recordWrite(report.Client, l.view.Counters.Accepted+1)
	}
	writeRecord(store, buildReportKey(l.view.GetOpenEpoch(), report), report)
	return nil
}

// loadSealedReports sets View.SealedReports.
func (l *Ledger) loadSealedReports(reader kv.Reader) error {
	if l.view.Control.Sealed == nil {
		return nil
	}
	return scanRecords(reader, buildReportPrefix(l.view.Control.Sealed.Epoch), nil, func(_ []byte, report *ledgerpb.Report) bool {
		l.view.SealedReports = append(l.view.SealedReports, report)
		return true
	})
}

// deleteSealedReports must precede the end of the seal.
func (l *Ledger) deleteSealedReports(store kv.Store) {
	for _, report := range l.view.SealedReports {
		store.Delete(buildReportKey(l.view.Control.Sealed.Epoch, report))
	}
	l.view.SealedReports = nil
}
