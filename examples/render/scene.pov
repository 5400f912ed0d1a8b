// A ring of spheres that orbits a mirror. `clock` runs from 0 to 1 over the animation.
// The scene uses no random sampling, so every render of a frame has the same pixels.
#version 3.7;
global_settings { assumed_gamma 1 max_trace_level 8 }

camera { location <0, 3.6, -8> look_at <0, 0.8, 0> right x * image_width / image_height angle 55 }
light_source { <-6, 9, -6> rgb 1.1 area_light 3 * x, 3 * z, 5, 5 adaptive 0 }
sky_sphere {
  pigment { gradient y color_map { [0 rgb <0.8, 0.85, 0.9>] [0.5 rgb <0.1, 0.25, 0.7>] } }
}

plane { y, 0 pigment { checker rgb 0.75, rgb 0.2 } finish { reflection 0.1 } }
sphere { 1.3 * y, 1.3 pigment { rgb 0.05 } finish { reflection 0.85 specular 0.8 roughness 0.002 } }

#declare SphereCount = 9;
#for (Index, 0, SphereCount - 1)
  #local Phase = 2 * pi * Index / SphereCount;
  sphere {
    <2.8, 0.45 + 0.9 * abs(sin(Phase + 2 * pi * clock)), 0>, 0.45
    pigment { rgb 0.5 + 0.48 * <cos(Phase), cos(Phase + 2.1), cos(Phase + 4.2)> }
    finish { specular 0.6 roughness 0.01 reflection 0.12 }
    rotate y * (degrees(Phase) + 120 * clock)
  }
#end
