package deploy_test

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/testutil/require"
)

const chartDirectory = "helm/acfl"

func renderChart(t *testing.T, values string) []object {
	return parseObjects(t, requireSuccess(t, "helm", "template", "acfl", chartDirectory, "--set", values))
}

func TestChartRefusesInvalidValues(t *testing.T) {
	requireSuccess(t, "helm", "lint", "--strict", chartDirectory)
	for values, expected := range map[string]string{
		"zones={a,b,c}":              `losing zone "a" would end the quorum of 4 replicas`,
		"replicas=0":                 "replicas",
		"replica=6":                  "replica",
		"backup.destination=s3://b":  "backup.environmentSecret is required",
		"backup.destination=/backup": "backup.claimName is required",
	} {
		output, err := exec.Command("helm", "template", "acfl", chartDirectory, "--set", values).CombinedOutput()
		require.True(t, err != nil && strings.Contains(string(output), expected), "%s gave %.300q, expected %q", values, output, expected)
	}
}

func TestEachPodRefersOnlyToItsOwnSecretAndZone(t *testing.T) {
	objects := renderChart(t, "replicas=12,zones={a,b,c},serviceMonitor.enabled=true,backup.destination=s3://b,backup.environmentSecret=s3")
	expectedSecrets := map[string][]string{"acfl-status": {"acfl-viewer"}, "acfl-backup": {"acfl-backup"}}
	for id := 1; id <= 12; id++ {
		name, zone := fmt.Sprint("acfl-", id), "abc"[(id-1)%3:][:1]
		expectedSecrets[name] = []string{fmt.Sprint("acfl-node-", id), "acfl-bootstrap"}
		pod := findObject(t, objects, "ReplicaSet", name).getPod()
		require.True(t, pod.Hostname == name && pod.Subdomain == "acfl-nodes", "node %d is %s.%s", id, pod.Hostname, pod.Subdomain)
		require.True(t, pod.NodeSelector["topology.kubernetes.io/zone"] == zone && slices.Contains(pod.Containers[0].Args, "--zone="+zone),
			"node %d has %v and %v, expected the zone %s", id, pod.NodeSelector, pod.Containers[0].Args, zone)
	}
	for _, o := range objects {
		var secrets []string
		for _, volume := range o.getPod().Volumes {
			if volume.Secret.SecretName != "" {
				secrets = append(secrets, volume.Secret.SecretName)
			}
		}
		if len(o.getPod().Containers) > 0 {
			require.True(t, slices.Equal(secrets, expectedSecrets[o.Metadata.Name]), "%s mounts the Secrets %v", o.Metadata.Name, secrets)
			require.True(t, o.getPod().AutomountServiceAccountToken == false, "%s has a token of the API server", o.Metadata.Name)
		}
	}
}

func TestOnlyThePeerServicePublishesUnreadyPods(t *testing.T) {
	objects := renderChart(t, "replicas=4")
	for name, expected := range map[string]bool{"acfl": false, "acfl-nodes": true} {
		actual := findObject(t, objects, "Service", name).Spec.PublishNotReadyAddresses
		require.True(t, actual == expected, "publishNotReadyAddresses of %s is %t, expected %t", name, actual, expected)
	}
}

func TestChartContainersFormAClusterThatIsBackedUpAndSurvivesALostVolume(t *testing.T) {
	objects := renderChart(t, "replicas=4,zones={a,b,c,d},backup.destination=/backups,backup.claimName=backups")
	runner := newPodRunner(t, 4)
	startNode := func(id int) (stop func()) {
		return runner.startPod(findObject(t, objects, "ReplicaSet", fmt.Sprint("acfl-", id)).getPod())
	}
	waitForStatus := func() (output string) {
		require.WaitUntil(t, time.Minute, "the pod of helm test succeeds", func() bool {
			var err error
			output, err = runner.runPod(findObject(t, objects, "Pod", "acfl-status").getPod())
			return err == nil
		})
		return output
	}
	stops := []func(){startNode(1), startNode(2), startNode(3), startNode(4)}
	output := waitForStatus()
	require.True(t, strings.Contains(output, " d "), "the status lacks the chart's zone of node 4:\n%s", output)
	delete(runner.secrets, "acfl-bootstrap")

	// Each pod has its own key, and no other private key.
	for id := 1; id <= 4; id++ {
		keys := runner.listPrivateKeys(fmt.Sprint("acfl-", id))
		expected := readFile(t, filepath.Join(runner.clusterDirectory, fmt.Sprint("node-", id), "node-key.pem"))
		require.True(t, slices.Equal(keys, []string{expected}),
			"the pod of node %d has %d private keys, expected only its own", id, len(keys))
	}

	taskFile := require.Value(client.EncodeTask(client.TaskSpec{
		Parameters: client.Parameters{"weight": {1}}, Options: api.TaskOptions{SignatureSize: 1},
	}))
	runner.runOperatorCommand("task", "create", runner.writeFile("task.safetensors", taskFile))
	stops[0]()
	startNode(1)
	waitForStatus()
	stops[1]()
	runner.deleteClaim("data-acfl-2")
	startNode(2)
	waitForStatus()

	output, err := runner.runPod(findObject(t, objects, "CronJob", "acfl-backup").getPod())
	require.True(t, err == nil, "the backup failed: %v\n%s", err, output)
	output = requireSuccess(t, runner.executable, "backups", runner.getClaimDirectory("backups"), "--verify")
	require.True(t, strings.Contains(output, api.DefaultTaskName), "the destination lacks the task:\n%s", output)
}

// A ResourceQuota refuses a pod unless each of its containers has every request and limit that the quota counts.
func TestJobRequestNeverExceedsItsLimit(t *testing.T) {
	for values, name := range map[string]string{
		"jobResources.limits.cpu=500m": "cpu", "jobResources.limits.memory=256Mi": "memory", "jobResources.requests.memory=4Gi": "memory",
	} {
		jobCount := 0
		for _, o := range renderChart(t, "backup.destination=s3://b,backup.environmentSecret=s3,"+values) {
			if o.Kind == "CronJob" || o.Kind == "Pod" {
				resources := o.getPod().Containers[0].Resources
				jobCount++
				require.True(t, resources.Requests[name] == resources.Limits[name], "with %s, %s has %v", values, o.Metadata.Name, resources)
			}
		}
		require.True(t, jobCount == 2, "with %s, the chart has %d jobs, expected 2", values, jobCount)
	}
}

func TestEveryContainerHasRequestsAndLimits(t *testing.T) {
	const bucket = "backup.destination=s3://b,backup.environmentSecret=s3"
	for values, limitCount := range map[string]int{
		bucket: 1, bucket + ",jobResources=null": 1, bucket + ",resources.limits.cpu=4,jobResources.limits.cpu=1": 2,
	} {
		for _, o := range renderChart(t, values) {
			for _, c := range slices.Concat(o.getPod().InitContainers, o.getPod().Containers) {
				require.True(t, len(c.Resources.Requests) == 2 && len(c.Resources.Limits) == limitCount,
					"with %s, a container of %s has the resources %v", values, o.Metadata.Name, c.Resources)
			}
		}
	}
}

func TestChartAcceptsEmptyValuesAndTheConditionOfAParent(t *testing.T) {
	const empty = "nodeSelector=null,tolerations=null,imagePullSecrets=null,service=null,networkPolicy=null,serviceMonitor=null,storage.className=null"
	for _, values := range []string{empty + ",zones=null,backup=null,enabled=true", empty + ",zones={a,b,c,d}"} {
		objects := renderChart(t, values)
		findObject(t, objects, "NetworkPolicy", "acfl")
		findObject(t, objects, "ReplicaSet", "acfl-4")
	}
	// With --reuse-values, Helm ignores a null for a value that an earlier command has set. So 0 must work too.
	for _, keep := range []string{"null", "0"} {
		objects := renderChart(t, "backup.destination=s3://b,backup.environmentSecret=s3,backup.caSecret=authority,backup.keep="+keep)
		pod := findObject(t, objects, "CronJob", "acfl-backup").getPod()
		arguments := strings.Join(pod.Containers[0].Args, " ")
		require.True(t, !strings.Contains(arguments, "--keep") && pod.Volumes[1].Secret.SecretName == "authority",
			"the backup has the arguments %q and the volumes %v", arguments, pod.Volumes)
	}
}

func TestOnlyTheNamedNodeTrustsItsDisk(t *testing.T) {
	objects := renderChart(t, "trustDisk.2=5f0c9a7e31d2b846")
	for name, expected := range map[string]bool{"acfl-1": false, "acfl-2": true} {
		arguments := findObject(t, objects, "ReplicaSet", name).getPod().Containers[0].Args
		require.True(t, slices.Contains(arguments, "--trust-disk=5f0c9a7e31d2b846") == expected, "%s has the arguments %v", name, arguments)
	}
}

func TestRollingRestartStopsNoNodeWhileTheTestFails(t *testing.T) {
	templateActions := regexp.MustCompile(`{{[^}]*}}`)
	for _, path := range []string{"README.md", filepath.Join(chartDirectory, "templates", "NOTES.txt")} {
		text := templateActions.ReplaceAllString(strings.ReplaceAll(readFile(t, path), "{{ $helmTest }}", "helm test"), "2")
		loop := regexp.MustCompile(`[^\n]*for node in(?s:.*?)done`).FindString(text)
		for helm, expected := range map[string]bool{"true": true, "false": false} {
			output, _ := exec.Command("bash", "-c", "kubectl() { echo deleted; }; helm() { "+helm+"; }; "+loop).CombinedOutput()
			require.True(t, strings.Contains(string(output), "deleted") == expected, "%s, with a test that is %s, prints %q", path, helm, output)
		}
	}
}
