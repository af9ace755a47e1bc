package transport_test

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/acfl/acfl/internal/cluster/transport"
	"github.com/acfl/acfl/internal/cluster/transport/memnet"
	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/testutil/storetest"
)

func TestHandshakeAdmitsOnlyTheExpectedNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		configs, foreign := storetest.GenerateTLSConfigs(t, 3), storetest.GenerateTLSConfigs(t, 2)[2]
		foreign.RootCAs = configs[1].RootCAs
		for name, misconfigure := range map[string]func(*transport.Options){
			"valid":                       func(*transport.Options) {},
			"other cluster ID":            func(o *transport.Options) { o.ClusterID = "other" },
			"certificate of another node": func(o *transport.Options) { o.TLS = configs[3] },
			"other authority":             func(o *transport.Options) { o.TLS = foreign },
			"plaintext":                   func(o *transport.Options) { o.TLS = nil },
		} {
			network := memnet.New(1)
			first := startNode(t, network, 1, func(o *transport.Options) { o.TLS = configs[1] })
			second := startNode(t, network, 2, func(o *transport.Options) { o.TLS = configs[2] }, misconfigure)
			time.Sleep(time.Second)
			body := storetest.GenerateBytes(1, 1<<20)
			for to, from := range map[uint64]*transport.Transport{2: first, 1: second} {
				reply, err := from.Call(t.Context(), to, bulkEchoMethod, body)
				if name == "valid" && !bytes.Equal(reply, body) || name != "valid" && !errors.Is(err, transport.ErrUnreachable) {
					t.Errorf("%s: call to node %d returned %d bytes and error %v", name, to, len(reply), err)
				}
			}
			first.Close()
			second.Close()
		}
	})
}

func TestPeerOfRelease03IsRefusedWithUpgradeStep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const oldHello = "acfl\x01\x00\x02\x00\x00\x00\x00\x00\x00\x00\x00\x04test"
		network := memnet.New(1)
		first := startNode(t, network, 1)
		connection := require.Value(network.GetHost(addresses[2]).Dial(t.Context(), addresses[1]))
		defer connection.Close()
		require.Value(connection.Write([]byte(oldHello)))
		reply := require.Value(io.ReadAll(connection))
		require.True(t, bytes.HasPrefix(reply, []byte("acfl\x02\x00")), "the reply is %q, expected a hello of version 2", reply)
		require.ErrorContains(t, first.CheckReachable(2), "stop the whole cluster")
	})
}

func TestAddressOfAnotherNodeIsUnreachable(t *testing.T) {
	runWithPair(t, func(t *testing.T, _ *memnet.Network, first, _ *transport.Transport) {
		first.SetPeers(map[uint64]string{3: addresses[2]})
		if _, err := first.Call(t.Context(), 3, echoMethod); !errors.Is(err, transport.ErrUnreachable) {
			t.Fatalf("node 2 answered for node 3: error %v", err)
		}
	})
}
