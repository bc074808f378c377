//go:build external && linux

package kubernetes

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	corev1 "k8s.io/api/core/v1"
)

func (sandbox *sandbox) getVolumePath(name string) string {
	return filepath.Join(sandbox.directory, "volume-"+name)
}

func (sandbox *sandbox) createVolumes() error {
	for _, volume := range sandbox.pod.Spec.Volumes {
		if err := sandbox.createVolume(sandbox.getVolumePath(volume.Name), volume); err != nil {
			return fmt.Errorf("volume %s: %w", volume.Name, err)
		}
	}
	return nil
}

func (sandbox *sandbox) unmountVolumes() {
	for _, volume := range sandbox.pod.Spec.Volumes {
		_ = syscall.Unmount(sandbox.getVolumePath(volume.Name), syscall.MNT_DETACH) // Most are no mount points.
	}
}

func (sandbox *sandbox) createVolume(path string, volume corev1.Volume) error {
	if volume.PersistentVolumeClaim != nil {
		return sandbox.linkClaim(path, volume.PersistentVolumeClaim.ClaimName)
	}
	files, err := sandbox.fetchFiles(volume)
	if err = errors.Join(err, os.Mkdir(path, 0o755), os.Chmod(path, 0o755)); err != nil {
		return err
	}
	if volume.EmptyDir != nil && volume.EmptyDir.Medium == corev1.StorageMediumMemory {
		return syscall.Mount("tmpfs", path, "tmpfs", 0, fmt.Sprintf("size=%d", volume.EmptyDir.SizeLimit.Value()))
	}
	for name, content := range files {
		path := filepath.Join(path, name)
		err = errors.Join(err, os.WriteFile(path, []byte(content), 0o644), os.Chmod(path, 0o644))
	}
	return err
}

// linkClaim gives a claim a directory like the root of a new file system, which only the pod's fsGroup can write.
func (sandbox *sandbox) linkClaim(path, name string) error {
	var claim corev1.PersistentVolumeClaim
	if err := sandbox.plane.getObject(sandbox.formatPath("persistentvolumeclaims", name), &claim); err != nil {
		return err
	}
	directory := filepath.Join(sandbox.kubelet.directory, string(claim.UID))
	err := errors.Join(os.MkdirAll(filepath.Join(directory, "lost+found"), 0o700), os.Symlink(directory, path))
	if group := sandbox.pod.Spec.SecurityContext.FSGroup; group != nil {
		err = errors.Join(err, os.Chown(directory, 0, int(*group)), os.Chmod(directory, 0o775|fs.ModeSetgid))
	}
	return err
}

func (sandbox *sandbox) fetchFiles(volume corev1.Volume) (files map[string]string, err error) {
	switch {
	case volume.ConfigMap != nil:
		return sandbox.fetchConfigMap(volume.ConfigMap.Name)
	case volume.Secret != nil:
		return sandbox.fetchSecret(volume.Secret.SecretName, volume.Secret.Optional)
	case volume.Projected == nil:
		return nil, nil
	}
	files = map[string]string{}
	for _, source := range volume.Projected.Sources {
		var data map[string]string
		switch {
		case source.ConfigMap != nil:
			data, err = sandbox.fetchConfigMap(source.ConfigMap.Name)
			maps.Copy(files, data)
		case source.ServiceAccountToken != nil:
			files[source.ServiceAccountToken.Path], err =
				sandbox.plane.requestToken(sandbox.pod.Namespace, sandbox.pod.Spec.ServiceAccountName)
		default:
			for _, item := range source.DownwardAPI.Items {
				files[item.Path] = sandbox.getField(item.FieldRef)
			}
		}
		if err != nil {
			return nil, err
		}
	}
	return files, nil
}

func (sandbox *sandbox) getField(selector *corev1.ObjectFieldSelector) string {
	return map[string]string{"metadata.name": sandbox.pod.Name, "metadata.namespace": sandbox.pod.Namespace}[selector.FieldPath]
}

// fetchConfigMap waits like a kubelet, because a pod can be created before its ConfigMap.
func (sandbox *sandbox) fetchConfigMap(name string) (map[string]string, error) {
	var configMap corev1.ConfigMap
	for startTime := time.Now(); ; time.Sleep(syncInterval) {
		err := sandbox.plane.getObject(sandbox.formatPath("configmaps", name), &configMap)
		if err == nil || time.Since(startTime) > waitTimeout {
			return configMap.Data, err
		}
	}
}

func (sandbox *sandbox) fetchSecret(name string, isOptional *bool) (map[string]string, error) {
	var secret corev1.Secret
	err := sandbox.plane.getObject(sandbox.formatPath("secrets", name), &secret)
	if err != nil && isOptional != nil && *isOptional && strings.Contains(err.Error(), "status 404") {
		return nil, nil
	}
	data := map[string]string{}
	for key, value := range secret.Data {
		data[key] = string(value)
	}
	return data, err
}

func (sandbox *sandbox) resolveVariables(spec corev1.Container) (map[string]string, error) {
	variables := map[string]string{}
	for _, source := range spec.EnvFrom {
		data, err := sandbox.fetchSecret(source.SecretRef.Name, source.SecretRef.Optional)
		if err != nil {
			return nil, err
		}
		maps.Copy(variables, data)
	}
	for _, variable := range spec.Env {
		switch source := variable.ValueFrom; {
		case source == nil:
			variables[variable.Name] = variable.Value
		case source.FieldRef != nil:
			variables[variable.Name] = sandbox.getField(source.FieldRef)
		default:
			selector := source.SecretKeyRef
			data, err := sandbox.fetchSecret(selector.Name, selector.Optional)
			if value, isFound := data[selector.Key]; isFound {
				variables[variable.Name] = value
			} else if selector.Optional == nil || !*selector.Optional {
				return nil, errors.Join(fmt.Errorf("the Secret %s has no key %s", selector.Name, selector.Key), err)
			}
		}
	}
	return variables, nil
}
