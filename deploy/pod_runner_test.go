package deploy_test

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"

	"go.yaml.in/yaml/v3"

	"github.com/acfl/acfl/internal/testutil/require"
	"github.com/acfl/acfl/internal/tools/localcluster"
	"github.com/acfl/acfl/internal/tools/localcluster/clustertest"
)

// object has the fields of any Kubernetes object that the tests read.
type object struct {
	Kind     string
	Metadata struct{ Name string }
	Data     map[string]string
	Spec     objectSpec
}

type objectSpec struct {
	Pod                      podSpec `yaml:",inline"`
	PublishNotReadyAddresses bool    `yaml:"publishNotReadyAddresses"`
	Template                 *object
	JobTemplate              *object `yaml:"jobTemplate"`
}

type podSpec struct {
	Hostname, Subdomain          string
	AutomountServiceAccountToken any               `yaml:"automountServiceAccountToken"`
	NodeSelector                 map[string]string `yaml:"nodeSelector"`
	InitContainers               []container       `yaml:"initContainers"`
	Containers                   []container
	Volumes                      []struct {
		Name   string
		Secret struct {
			SecretName string `yaml:"secretName"`
			Optional   bool
		}
		Claim struct {
			Name string `yaml:"claimName"`
		} `yaml:"persistentVolumeClaim"`
	}
}

type container struct {
	Command, Args []string
	Resources     struct{ Requests, Limits map[string]any }
	VolumeMounts  []struct {
		Name      string
		MountPath string `yaml:"mountPath"`
	} `yaml:"volumeMounts"`
}

func (o *object) getPod() podSpec {
	if template := cmp.Or(o.Spec.JobTemplate, o.Spec.Template); template != nil {
		return template.getPod()
	}
	return o.Spec.Pod
}

func parseObjects(t *testing.T, text string) (objects []object) {
	for decoder := yaml.NewDecoder(strings.NewReader(text)); ; {
		var next object
		err := decoder.Decode(&next)
		if errors.Is(err, io.EOF) {
			return objects
		}
		require.NoError(t, err)
		objects = append(objects, next)
	}
}

func findObject(t *testing.T, objects []object, kind, name string) *object {
	index := slices.IndexFunc(objects, func(o object) bool { return o.Kind == kind && o.Metadata.Name == name })
	require.True(t, index >= 0, "there is no %s %s", kind, name)
	return &objects[index]
}

// podRunner replaces a kubelet. It runs each container as a local process, with local directories and
// loopback addresses in place of its mount paths and the nodes' names.
type podRunner struct {
	t                                       *testing.T
	executable, directory, clusterDirectory string
	secrets                                 map[string]map[string]string
	addressReplacements                     []string
	// podDirectories has the Secrets and the temporary volumes of the last pod with each host name.
	podDirectories map[string]string
}

// newPodRunner runs "acfl init" and pack-secrets.
func newPodRunner(t *testing.T, nodeCount int) *podRunner {
	r := &podRunner{
		t: t, executable: clustertest.BuildExecutable(t), directory: t.TempDir(), clusterDirectory: t.TempDir(),
		secrets: map[string]map[string]string{}, podDirectories: map[string]string{},
	}
	// This cluster only reserves two ports for each node.
	reserved := clustertest.Start(t, localcluster.Options{NodeCount: nodeCount, Executable: r.executable})
	basePort := require.Value(strconv.Atoi(require.Value(url.Parse(reserved.GetEndpoints()[0])).Port()))
	var hosts []string
	for index, node := range reserved.GetNodes() {
		require.NoError(t, reserved.Kill(node.ID))
		hosts = append(hosts, fmt.Sprint("127.0.0.1:", basePort+2*index))
		r.addressReplacements = append(r.addressReplacements, fmt.Sprintf("acfl-%d.acfl-nodes:8443", node.ID), hosts[index])
	}
	requireSuccess(t, r.executable, "init", "--output-dir", r.clusterDirectory, "--hosts", strings.Join(hosts, ","))
	requireSuccess(t, "bash", "helm/pack-secrets", r.clusterDirectory)
	for _, name := range []string{"keys.yaml", "bootstrap.yaml"} {
		for _, secret := range parseObjects(t, readFile(t, filepath.Join(r.clusterDirectory, "secrets", name))) {
			r.secrets[secret.Metadata.Name] = secret.Data
		}
	}
	return r
}

func (r *podRunner) getClaimDirectory(name string) string { return filepath.Join(r.directory, name) }

func (r *podRunner) deleteClaim(name string) {
	require.NoError(r.t, os.RemoveAll(r.getClaimDirectory(name)))
}

func (r *podRunner) writeFile(name string, content []byte) string {
	path := filepath.Join(r.directory, name)
	require.NoError(r.t, os.WriteFile(path, content, 0o600))
	return path
}

func (r *podRunner) runOperatorCommand(arguments ...string) {
	requireSuccess(r.t, r.executable, append(arguments, "--operator-dir", filepath.Join(r.clusterDirectory, "operator"))...)
}

// createVolumes returns the directory of each volume of pod.
func (r *podRunner) createVolumes(pod podSpec) map[string]string {
	r.podDirectories[pod.Hostname] = r.t.TempDir()
	directories := map[string]string{}
	for _, volume := range pod.Volumes {
		directory := filepath.Join(r.podDirectories[pod.Hostname], volume.Name)
		if volume.Claim.Name != "" {
			directory = r.getClaimDirectory(volume.Claim.Name)
		}
		require.NoError(r.t, os.MkdirAll(directory, 0o700))
		files, exists := r.secrets[volume.Secret.SecretName]
		require.True(r.t, exists || volume.Secret.Optional || volume.Secret.SecretName == "",
			"the Secret %s is missing", volume.Secret.SecretName)
		for name, content := range files {
			require.NoError(r.t, os.WriteFile(filepath.Join(directory, name),
				require.Value(base64.StdEncoding.DecodeString(content)), 0o400))
		}
		directories[volume.Name] = directory
	}
	return directories
}

func (r *podRunner) buildCommand(c container, directories map[string]string) *exec.Cmd {
	replacements := slices.Clone(r.addressReplacements)
	for _, mount := range c.VolumeMounts {
		replacements = append(replacements, mount.MountPath, directories[mount.Name])
	}
	words := slices.Concat(c.Command, c.Args)
	for index, word := range words {
		words[index] = strings.NewReplacer(replacements...).Replace(word)
	}
	if len(c.Command) == 0 {
		return exec.Command(r.executable, words...)
	}
	return exec.Command(words[0], words[1:]...)
}

// initializePod runs the init containers, and returns the command of the main one.
func (r *podRunner) initializePod(pod podSpec) *exec.Cmd {
	directories := r.createVolumes(pod)
	for _, c := range pod.InitContainers {
		output, err := r.buildCommand(c, directories).CombinedOutput()
		require.True(r.t, err == nil, "the init container of %s failed: %v\n%s", pod.Hostname, err, output)
	}
	return r.buildCommand(pod.Containers[0], directories)
}

func (r *podRunner) runPod(pod podSpec) (string, error) {
	output, err := r.initializePod(pod).CombinedOutput()
	return string(output), err
}

// startPod returns a function that ends the pod as a kubelet does.
func (r *podRunner) startPod(pod podSpec) (stop func()) {
	command, log := r.initializePod(pod), &bytes.Buffer{}
	command.Stderr = log
	require.NoError(r.t, command.Start())
	wait := sync.OnceValue(command.Wait)
	r.t.Cleanup(func() {
		_, _ = command.Process.Kill(), wait() // It may have ended.
		if r.t.Failed() {
			r.t.Logf("log of %s:\n%s", pod.Hostname, log)
		}
	})
	return func() { require.NoError(r.t, errors.Join(command.Process.Signal(syscall.SIGTERM), wait())) }
}

// listPrivateKeys returns the PEM keys in the Secrets and the temporary volumes of a pod.
func (r *podRunner) listPrivateKeys(hostname string) (keys []string) {
	require.NoError(r.t, filepath.WalkDir(r.podDirectories[hostname], func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			if content := readFile(r.t, path); strings.Contains(content, "PRIVATE KEY") {
				keys = append(keys, content)
			}
		}
		return err
	}))
	return keys
}
