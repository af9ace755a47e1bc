package dashboard_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/tools/localcluster"
)

func testReplacementIsLatestRelease(t *testing.T, executable string) {
	c := startCluster(t, localcluster.Options{Executable: executable, NodeCount: 1}, 4)
	c.createTask()
	group := c.publishUpdate("alice")
	var backup bytes.Buffer
	require.NoError(t, c.admin.Backup(t.Context(), &backup))
	c.publishUpdate("bob")
	event := require.Value(c.admin.Replace(t.Context(), &backup))
	p := c.openPage(1)
	p.setHash(fmt.Sprint("#group/", group))
	p.waitForCount("#releases tr", 3)
	p.waitForTexts("#releases tr:first-child td:is(:nth-child(3), :nth-child(4))", fmt.Sprint(event.Version), "1")
}

func testRollbackReturnsName(t *testing.T, executable string) {
	c := startCluster(t, localcluster.Options{Executable: executable, NodeCount: 1}, 4)
	c.createTask()
	c.applyOperation(api.Operation{Type: api.EventRename, Group: 1, Name: "Scots"})
	merge := c.applyOperation(api.Operation{Type: api.EventMerge, Group: 1, Successor: 2})
	c.applyOperation(api.Operation{Type: api.EventRollback, Group: 2, Version: merge.Version})
	c.openPage(1).waitForMatch("#events li:nth-child(-n+2) p",
		`^The rollback gave group \d+ the name "Scots"\.\|The rollback removed the name of group 2 \(Scots\)\.$`)
}
