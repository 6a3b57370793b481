package cpu

import (
	"math"
	"runtime"
	"testing"
	"testing/fstest"
)

func TestQuotaIsTheLeastOfTheGroupAndItsAncestors(t *testing.T) {
	const groupsFile, version1, version2 = "proc/self/cgroup", "sys/fs/cgroup/cpu/", "sys/fs/cgroup/"
	for name, test := range map[string]struct {
		files    map[string]string
		expected float64
	}{
		"no control groups": {nil, math.Inf(1)},
		"version 2":         {map[string]string{groupsFile: "0::/a/b\n", version2 + "a/b/cpu.max": "50000 100000\n", version2 + "a/cpu.max": "max 100000\n"}, 0.5},
		"version 2 parent":  {map[string]string{groupsFile: "0::/a/b\n", version2 + "a/b/cpu.max": "300000 100000\n", version2 + "a/cpu.max": "150000 100000\n"}, 1.5},
		"version 1 container": {map[string]string{
			groupsFile: "5:cpuset:/\n4:cpu,cpuacct:/docker/a\n", version1 + "cpu.cfs_quota_us": "5000\n", version1 + "cpu.cfs_period_us": "20000\n",
		}, 0.25},
		"version 1 unlimited": {map[string]string{groupsFile: "1:cpu:/\n", version1 + "cpu.cfs_quota_us": "-1\n", version1 + "cpu.cfs_period_us": "20000\n"}, math.Inf(1)},
		"malformed":           {map[string]string{groupsFile: "0\n0::\n0::/../a\n", version2 + "cpu.max": "1 0\n"}, math.Inf(1)},
	} {
		root := fstest.MapFS{}
		for fileName, content := range test.files {
			root[fileName] = &fstest.MapFile{Data: []byte(content)}
		}
		if quota := readQuota(root); quota != test.expected {
			t.Errorf("%s: the quota is %v, expected %v", name, quota, test.expected)
		}
	}
}

func TestMeterReadsThisProcess(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("only Unix systems state the usage")
	}
	usage := new(Meter).ReadUsage()
	if threadCount := runtime.GOMAXPROCS(0); usage.Time <= 0 || usage.Capacity <= 0 || usage.Capacity > float64(threadCount) {
		t.Errorf("the usage is %+v, expected a positive time and a capacity of up to %d", usage, threadCount)
	}
}
