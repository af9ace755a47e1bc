package replay

import (
	"github.com/acfl/acfl/internal/cluster/consensus/kv"
	"github.com/acfl/acfl/internal/migration/format4pb"
)

func buildReportPrefix(epoch uint64) []byte {
	return append([]byte{reportPrefix}, encodeUint64(epoch)...)
}

// addReport stores a client's losses in the open epoch, which holds the last report of each client.
func (l *Ledger) addReport(store kv.Store, report *format4pb.Report) error {
	client, err := l.view.readClient(store, report.Client)
	if err != nil {
		return err
	}
	if client.Blocked {
		return newRejection("the client is blocked")
	}
	if !client.HasReported {
		client.HasReported = true
		writeClient(store, l.view.getNamespace(), report.Client, client)
	}
	writeRecord(store, append(buildReportPrefix(l.view.getOpenEpoch()), report.Client...), report)
	return nil
}

// loadSealedReports sets View.SealedReports.
func (l *Ledger) loadSealedReports(reader kv.Reader) error {
	if l.view.Control.Sealed == nil {
		return nil
	}
	return scanRecords(reader, buildReportPrefix(l.view.Control.Sealed.Epoch), nil, func(_ []byte, report *format4pb.Report) bool {
		l.view.SealedReports = append(l.view.SealedReports, report)
		return true
	})
}

// deleteSealedReports must precede the end of the seal.
func (l *Ledger) deleteSealedReports(store kv.Store) {
	for _, report := range l.view.SealedReports {
		store.Delete(append(buildReportPrefix(l.view.Control.Sealed.Epoch), report.Client...))
	}
	l.view.SealedReports = nil
}
